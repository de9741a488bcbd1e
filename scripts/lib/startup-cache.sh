# shellcheck shell=bash

# The JVM's ahead-of-time cache is valid for one Java build and one set of jar files, so it is created
# on the machine that uses it. Measurements: journal/jvm-options.md and journal/packaging.md.

# Sets startup_cache to the cache file of the unpacked archive $1, which need not exist. It is inside
# the installation if it exists there or this user can create it there, and otherwise the user's own.
select_startup_cache() {
  local root=$1 checksum
  checksum=$(find "$JAVA_HOME/release" "$root/lib" -type f -printf '%f %s %T@\n' | cksum)
  startup_cache=$root/cache/${checksum%% *}/startup.aot
  if [[ ! -f $startup_cache && ! -w $root ]]; then
    startup_cache=${XDG_CACHE_HOME:-~/.cache}/crosscut/${checksum%% *}/startup.aot
  fi
}

# Creates cache file $2 for the jars in $1/lib from a short run of every role, unless it exists.
# A failure is reported, and commands work without the cache.
create_startup_cache() {
  local build=$1 cache_file=$2 cache_directory=${2%/*} jvm_options exit_code
  [[ ${CROSSCUT_STARTUP_CACHE:-} != off ]] || return 0
  if ! mkdir -p -- "$cache_directory" 2>/dev/null; then
    echo "crosscut: cannot create $cache_directory, so commands start more slowly; set XDG_CACHE_HOME" >&2
    return 1
  fi
  set_jvm_options training
  {
    flock 7
    [[ ! -f $cache_file ]] || return 0
    echo "crosscut: creating the start-up cache" >&2
    for _ in 1 2 3; do
      rm -rf -- "$cache_directory/training"
      exit_code=0
      # The relative output path keeps spaces out of the options that the JVM passes to its child.
      env --chdir="$cache_directory" timeout --foreground --kill-after=5 300 "$JAVA_HOME/bin/java" \
        "${jvm_options[@]}" "-Djava.library.path=$build/native/$HOSTTYPE" -XX:AOTCacheOutput=startup.partial \
        "-Dcrosscut.extension=$build/lib/bench" -cp "$build/lib/*" io.crosscut.cli.Main \
        startup-training "$cache_directory/training" \
        </dev/null &>"$cache_directory/training.log" || exit_code=$?
      # 75 is StartupTraining.EXIT_NODE_FAILURE. Each attempt has new ports.
      ((exit_code == 75)) || break
    done
    ((exit_code != 0)) || mv -- "$cache_directory/startup.partial" "$cache_file"
    rm -rf -- "$cache_directory/training"
  } 7<"$cache_directory"
  if [[ ! -f $cache_file ]]; then
    echo "crosscut: commands will start more slowly; see $cache_directory/training.log" >&2
    return 1
  fi
}
