package io.crosscut.platform.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.annotation.Annotation;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Generates the codec of a record: a class that calls each accessor to write, and the canonical
 * constructor to read. Reflection would have the JVM generate and compile a class for each
 * component. Another class counts as a record whose one component is its {@link JsonValue}, and
 * whose constructor is its static {@link JsonCreator}.
 */
final class RecordCodecGenerator {
  private static final ClassDesc CODEC = describeClass(ValueCodec.class);
  private static final ClassDesc OUTPUT = describeClass(ValueOutput.class);
  private static final ClassDesc INPUT = describeClass(ValueInput.class);
  private static final MethodTypeDesc WRITE_TYPE = MethodTypeDesc.of(CD_void, OUTPUT, CD_Object);
  private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, INPUT);
  private static final String WRITE_METHOD = "writeValue";
  private static final String READ_METHOD = "readValue";
  private static final String CODECS_FIELD = "componentCodecs";

  /** The types with their own methods in {@link ValueOutput} and {@link ValueInput}. */
  private static final Map<Class<?>, String> METHOD_SUFFIXES =
      Map.of(
          boolean.class, "Boolean", int.class, "Int", long.class, "Long", double.class, "Double");

  private final Class<?> type;
  private final ClassDesc valueClass;
  private final ClassDesc codecClass;
  private final List<Method> accessors;

  private RecordCodecGenerator(Class<?> type, List<Method> accessors) {
    this.type = type;
    this.accessors = accessors;
    valueClass = describeClass(type);
    codecClass = valueClass.nested("Codec");
  }

  static ValueCodec generateCodec(Class<?> type) {
    if (!type.isRecord()) {
      Method accessor = findMethod(type, JsonValue.class);
      return new RecordCodecGenerator(type, List.of(accessor))
          .createInstance(Stream.of(accessor.getAnnotatedReturnType()));
    }
    List<RecordComponent> components = List.of(type.getRecordComponents());
    return new RecordCodecGenerator(
            type, components.stream().map(RecordComponent::getAccessor).toList())
        .createInstance(components.stream().map(RecordComponent::getAnnotatedType));
  }

  private ValueCodec createInstance(Stream<AnnotatedType> componentTypes) {
    Object codecs =
        componentTypes.map(ValueCodecs::createComponentCodec).toArray(ValueCodec[]::new);
    byte[] classFile = ClassFile.of().build(codecClass, this::buildClass);
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClass(classFile, true, ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(ValueCodec.class)
          .getConstructor(ValueCodec[].class)
          .newInstance(codecs);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define the codec of " + type.getName(), e);
    }
  }

  private void buildClass(ClassBuilder builder) {
    builder
        .withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
        .withInterfaceSymbols(CODEC)
        .withField(CODECS_FIELD, CODEC.arrayType(), ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL)
        .withMethodBody(
            INIT_NAME,
            MethodTypeDesc.of(CD_void, CODEC.arrayType()),
            ClassFile.ACC_PUBLIC,
            this::buildConstructor)
        .withMethodBody(WRITE_METHOD, WRITE_TYPE, ClassFile.ACC_PUBLIC, this::buildWriteMethod)
        .withMethodBody(READ_METHOD, READ_TYPE, ClassFile.ACC_PUBLIC, this::buildReadMethod);
  }

  private void buildConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    code.aload(0).aload(1).putfield(codecClass, CODECS_FIELD, CODEC.arrayType()).return_();
  }

  /** For example {@code output.writeLong(value.a()); codecs[1].writeValue(output, value.b());}. */
  private void buildWriteMethod(CodeBuilder code) {
    for (Method accessor : accessors) {
      ClassDesc component = describeClass(accessor.getReturnType());
      String suffix = METHOD_SUFFIXES.get(accessor.getReturnType());
      if (suffix == null) {
        loadComponentCodec(code, accessor);
      }
      code.aload(1).aload(2).checkcast(valueClass);
      code.invokevirtual(valueClass, accessor.getName(), MethodTypeDesc.of(component));
      if (suffix == null) {
        code.invokeinterface(CODEC, WRITE_METHOD, WRITE_TYPE);
      } else {
        code.invokevirtual(OUTPUT, "write" + suffix, MethodTypeDesc.of(CD_void, component));
      }
    }
    code.return_();
  }

  /** For example {@code return new Value(input.readLong(), (B) codecs[1].readValue(input));}. */
  private void buildReadMethod(CodeBuilder code) {
    if (type.isRecord()) {
      code.new_(valueClass).dup();
    }
    List<ClassDesc> parameters = new ArrayList<>();
    for (Method accessor : accessors) {
      ClassDesc component = describeClass(accessor.getReturnType());
      parameters.add(component);
      String suffix = METHOD_SUFFIXES.get(accessor.getReturnType());
      if (suffix == null) {
        loadComponentCodec(code, accessor);
        code.aload(1).invokeinterface(CODEC, READ_METHOD, READ_TYPE).checkcast(component);
      } else {
        code.aload(1).invokevirtual(INPUT, "read" + suffix, MethodTypeDesc.of(component));
      }
    }
    if (type.isRecord()) {
      code.invokespecial(valueClass, INIT_NAME, MethodTypeDesc.of(CD_void, parameters));
    } else {
      String creator = findMethod(type, JsonCreator.class).getName();
      code.invokestatic(valueClass, creator, MethodTypeDesc.of(valueClass, parameters));
    }
    code.areturn();
  }

  private void loadComponentCodec(CodeBuilder code, Method accessor) {
    code.aload(0).getfield(codecClass, CODECS_FIELD, CODEC.arrayType());
    code.loadConstant(accessors.indexOf(accessor)).aaload();
  }

  private static Method findMethod(Class<?> type, Class<? extends Annotation> annotation) {
    return Arrays.stream(type.getDeclaredMethods())
        .filter(method -> method.isAnnotationPresent(annotation))
        .findFirst()
        .orElseThrow(() -> new UnsupportedOperationException(type + " has no binary encoding"));
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
