# shellcheck shell=bash

# Sets the array jvm_options for command $1. Measurements: journal/jvm-options.md.
set_jvm_options() {
  local core_count initial_heap_mb soft_limit_mb half_memory_mb g1_options
  core_count=$(env -u OMP_NUM_THREADS -u OMP_THREAD_LIMIT nproc)
  jvm_options=(
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    -XX:+ExitOnOutOfMemoryError
    # The JVM logs to standard output by default, where it would corrupt --json.
    -Xlog:disable -Xlog:all=error:stderr -XX:+DisplayVMOutputToStderr
    # Writeback of the memory-mapped counter file can stall a safepoint.
    -XX:+PerfDisableSharedMem
    # In a virtual machine, each first touch of a small page is a fault in the host too.
    -XX:+UseTransparentHugePages
    # Loading classes would otherwise cause a collection of the whole heap.
    -XX:MetaspaceSize=128m
    -Dio.netty.leakDetection.level=disabled
  )
  case $1 in
    coordinator) jvm_options+=(-Xmx256m) ;;
    link) jvm_options+=(-Xmx128m -XX:MaxDirectMemorySize=2g) ;;
    agent) jvm_options+=(-Xmx400m -XX:MaxDirectMemorySize=256m) ;;
    # See journal/standby-memory.md.
    standby) jvm_options+=(-Xmx576m -XX:MaxDirectMemorySize=256m) ;;
    standin) jvm_options+=(-Xmx1g) ;;
    bench | load | demo) jvm_options+=(-XX:MaxRAMPercentage=50) ;;
    restore | dump | follow | host | promote | verify | drill | stranded)
      jvm_options+=(-XX:+UseParallelGC -Xmx2g)
      return
      ;;
    *)
      # Short commands: start-up time matters, peak speed does not.
      jvm_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
      return
      ;;
  esac
  if ((core_count <= 2)); then
    # A dozen optimizing compilers and concurrent collectors would take both cores.
    jvm_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms64m -Xmn32m)
    return
  fi
  if [[ $1 =~ ^(bench|load|demo)$ ]]; then
    # The load generator's pauses would count as loss window. Without a soft limit, ZGC prefers
    # touching tens of gigabytes of fresh memory to collecting.
    initial_heap_mb=$((core_count < 32 ? core_count * 64 : 2048))
    soft_limit_mb=$((core_count < 8 ? core_count * 256 : 2048))
    half_memory_mb=$(($(getconf _PHYS_PAGES) * $(getconf PAGESIZE) / 2 / 1024 ** 2))
    jvm_options+=(
      # The JVM refuses a soft limit above the maximum heap.
      "-Xmx$((half_memory_mb > soft_limit_mb ? half_memory_mb : soft_limit_mb))m"
      -XX:+UseZGC "-Xms${initial_heap_mb}m" "-XX:SoftMaxHeapSize=${soft_limit_mb}m" -XX:+AlwaysPreTouch
    )
    return
  fi
  # What survives two collections lives long, and copying it 15 times would triple the pauses.
  jvm_options+=(-XX:CICompilerCount=3 -XX:MaxTenuringThreshold=2)
  if [[ $1 =~ ^(coordinator|agent|standby)$ ]]; then
    # Less inlining halves the work of the optimizing compiler. The per-byte code is native.
    jvm_options+=(-XX:FreqInlineSize=100 -XX:InlineSmallCode=800 -XX:MaxInlineLevel=9 -XX:LoopOptsCount=5)
    # Most code runs about ten times a second, and would stay in the interpreter for 20 s.
    jvm_options+=(-XX:Tier3InvocationThreshold=60 -XX:Tier3MinInvocationThreshold=30 -XX:Tier0InvokeNotifyFreqLog=5)
    # The C library would keep the memory that compilations and network buffers have freed.
    jvm_options+=(-XX:TrimNativeHeapInterval=5000)
  fi
  # GCTimeRatio keeps the heap from growing early.
  g1_options=(-XX:+UseG1GC "-XX:ParallelGCThreads=$((core_count < 4 ? core_count : 4))" -XX:GCTimeRatio=4)
  case $1 in
    # Little survives a collection, so waking collector threads would take longer than the copying.
    coordinator) jvm_options+=(-XX:+UseSerialGC -Xms64m -Xmn16m) ;;
    agent) jvm_options+=(-XX:+UseSerialGC -Xms256m -Xmn128m) ;;
    # A backlog fills the heap, and the first touch of that memory would fall into pauses. Touching
    # it at the start is five times faster with small pages.
    standby)
      jvm_options+=("${g1_options[@]}" -Xms576m -Xmn128m -XX:+AlwaysPreTouch -XX:-UseTransparentHugePages)
      # The default region of 1 MiB holds only three full frames.
      jvm_options+=(-XX:G1HeapRegionSize=2m)
      # Queued frames are promoted faster than the default of eight mixed collections frees them.
      jvm_options+=(-XX:G1MixedGCCountTarget=2)
      ;;
    link) jvm_options+=("${g1_options[@]}" -Xms32m -Xmn16m) ;;
    # Not AlwaysPreTouch: G1 grows the heap inside a pause, and would touch all new memory there.
    standin) jvm_options+=("${g1_options[@]}" -Xms256m -Xmn128m) ;;
  esac
}
