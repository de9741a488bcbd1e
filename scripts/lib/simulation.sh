# shellcheck shell=bash

# Builds the simulation's jars in testing/system-tests/target/simulation, unless SIMULATION_CLASSPATH is set.
build_simulation() {
  [[ -z ${SIMULATION_CLASSPATH:-} ]] || return 0
  rm -rf testing/system-tests/target/simulation
  mvn --batch-mode --quiet -Psimulation -pl testing/system-tests -am -DskipTests package >&2
  export SIMULATION_CLASSPATH="$PWD/testing/system-tests/target/simulation/*"
}

# Runs class $1 on class path $2. The other arguments are JVM options.
run_simulation() {
  "$JAVA_HOME/bin/java" -ea -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -cp "${@:2}" "io.crosscut.systemtests.simulation.$1"
}
