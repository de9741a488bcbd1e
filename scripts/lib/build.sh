# shellcheck shell=bash

# Each state of the sources gets its own directory under target/builds, which never changes, so a
# rebuild cannot replace a jar under a running node. Every process holds a shared lock on its
# build, and a rebuild deletes only the builds that nobody has locked.

# Prints a checksum of the JDK's path and of the name, size and modification time of every source.
compute_source_fingerprint() {
  local root=$1 checksum
  checksum=$({
    echo "$JAVA_HOME"
    find "$root"/pom.xml "$root"/{client,{server,tools,connectors,testing}/*}/{pom.xml,src/main} \
      "$root"/scripts/lib/{build,jvm-options,startup-cache}.sh -type f -printf '%p %s %T@\n'
  } | cksum)
  echo "${checksum%% *}"
}

# Runs Maven quietly with the arguments, and with its output on standard error. Exits if it fails.
run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "crosscut: the build needs Maven 3.8 or later; install it and put mvn on PATH" >&2
    exit 2
  fi
  if ! MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS:-}" mvn --batch-mode --quiet "$@" </dev/null >&2; then
    echo "crosscut: the build failed; see the Maven output above" >&2
    exit 1
  fi
}

# Extracts the JNI libraries in $1/lib into $1/native/ARCHITECTURE. Otherwise each JVM would extract
# its own copies into /tmp, leave them there when it is killed, and fail if /tmp is full.
extract_native_libraries() {
  local build=$1 names architecture java_architecture rocksdb_platform directory jar
  for names in "x86_64 amd64 linux64" "aarch64 aarch64 linux-aarch64"; do
    read -r architecture java_architecture rocksdb_platform <<<"$names"
    directory=$build/native/$architecture
    mkdir -p -- "$directory"
    for jar in "$build"/lib/{netty-*-linux-"${architecture/h64/h_64}",lz4-java-*,zstd-jni-*,rocksdbjni-*,connectors/snappy-java-*}.jar; do
      "$JAVA_HOME/bin/jar" --extract --file "$jar" --dir "$directory/extracted" META-INF/native \
        "net/jpountz/util/linux/$java_architecture" "linux/$java_architecture" "librocksdbjni-$rocksdb_platform.so" \
        "org/xerial/snappy/native/Linux/$architecture/"
    done
    find "$directory/extracted" -name '*.so' -exec mv -t "$directory" -- {} +
    rm -r -- "$directory/extracted"
  done
}

# Moves the jars that Maven has left in the output directories $2 of checkout $1 into $3/lib. The test
# rig and the libraries that only it needs go to $3/lib/bench, which is not on the class path. The
# connectors of unmodified servers and their drivers go to $3/lib/connectors. The Kafka broker of
# the rig is in $3/lib/kafka-broker, which only its own process reads.
collect_jars() {
  local cli=$1/tools/cli/$2 bench=$1/testing/bench/$2 real=$1/testing/real-services/$2 library_directory=$3/lib jar
  mv -- "$cli/lib" "$library_directory"
  cp -- "$cli/crosscut-cli.jar" "$library_directory"
  mv -- "$bench/lib" "$library_directory/bench"
  cp -- "$bench/crosscut-bench.jar" "$library_directory/bench"
  mv -- "$1/connectors/bundle/$2/lib" "$library_directory/connectors"
  mv -- "$1/testing/kafka-server/$2/lib" "$library_directory/kafka-broker"
  for jar in "$real"/lib/*.jar "$real/crosscut-real-services.jar"; do
    [[ -f $library_directory/connectors/${jar##*/} ]] || cp -- "$jar" "$library_directory/bench"
  done
  for jar in "$library_directory"/{,connectors/}*.jar; do
    [[ ! -f $library_directory/kafka-broker/${jar##*/} ]] || ln -f -- "$jar" "$library_directory/kafka-broker"
  done
  for jar in "$library_directory"/*.jar; do
    rm -f -- "$library_directory"/{bench,connectors}/"${jar##*/}"
  done
}

# Builds the sources in $1 into directory $2.
create_build() {
  local root=$1 build=$2 unused_build
  echo "crosscut: building, because this is the first run or the sources changed" >&2
  rm -rf -- "$root"/{tools/cli,testing/{bench,real-services,kafka-server},connectors/bundle}/target/lib "$build.partial"
  (cd "$root" && run_maven --projects testing/real-services,connectors/bundle --also-make -Pdistribution \
    -Dmaven.test.skip=true package) || exit
  for unused_build in "$root"/target/builds/*/; do
    [[ ! -d $unused_build ]] || flock --nonblock "$unused_build" rm -rf -- "$unused_build" || true
  done
  mkdir -- "$build.partial"
  collect_jars "$root" target "$build.partial"
  extract_native_libraries "$build.partial"
  mv -- "$build.partial" "$build"
  create_startup_cache "$build" "$build/startup.aot" || true
}

# Takes the shared lock on build $1 for the life of this process. Fails if the build is absent.
lock_build() {
  [[ -d $1/lib ]] && exec 9<"$1" && flock --shared 9 && [[ -d $1/lib ]]
}

# Exports CROSSCUT_BUILD, the locked build of the sources in $1. Processes that the CLI starts
# inherit the variable, so a whole cluster runs one build even if the sources change meanwhile.
acquire_build() {
  local root=$1
  if [[ ${CROSSCUT_BUILD:-} == "$root"/* ]] && lock_build "$CROSSCUT_BUILD"; then
    return
  fi
  CROSSCUT_BUILD=$root/target/builds/$(compute_source_fingerprint "$root")
  export CROSSCUT_BUILD
  lock_build "$CROSSCUT_BUILD" && return
  mkdir -p -- "$root/target/builds"
  {
    flock 8
    [[ -d $CROSSCUT_BUILD/lib ]] || create_build "$root" "$CROSSCUT_BUILD"
    lock_build "$CROSSCUT_BUILD"
  } 8>"$root/target/build.lock"
}
