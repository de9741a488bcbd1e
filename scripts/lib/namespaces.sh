# shellcheck shell=bash

# Installs a cluster on hosts 10.9.0.N, each with its own network, processes, /dev/shm and files. The caller is root in new
# user, network and PID namespaces, and sets two variables.
# The launcher:
: "${crosscut:?}"
# The parent of each host's directory, and of operator/ from "crosscut init":
: "${directory:?}"

create_network() {
  ip link set lo up
  ip link add name bridge0 type bridge
  ip address add 10.9.0.1/24 dev bridge0
  ip link set bridge0 up
}

# Copies the files of host $1 into its directory.
install_host() {
  local host=$1 config=$directory/operator/crosscut.toml
  mkdir -p -- "$directory/$host"
  "$crosscut" config files --config "$config" --host "$host" | tar -C "$directory/operator" -c -T - | tar -x -C "$directory/$host"
  "$crosscut" config units --config "$config" --host "$host" >"$directory/$host/units"
}

# Runs the command after $1 on host $1.
run_on_host() {
  nsenter --target "$(<"$directory/$1.pid")" --net --pid --mount --wd="$PWD" -- "${@:2}"
}

boot_host() {
  local host=$1 number=${1##*.} parent_pid
  unshare --net --pid --fork --kill-child --mount-proc sleep infinity &
  parent_pid=$!
  disown
  until pgrep -P "$parent_pid" -x sleep >"$directory/$host.pid"; do sleep 0.05; done
  ip link add name "veth$number" type veth peer name eth0 address "02:00:00:00:00:$number" netns "$(<"$directory/$host.pid")"
  ip link set "veth$number" master bridge0 up
  run_on_host "$host" sh -c "mount -t tmpfs tmpfs /dev/shm && ip link set lo up &&
    ip address add $host/24 dev eth0 && ip link set eth0 up"
}

# Starts the units of host $1 that match the regular expression $2.
start_units() {
  local host=$1 units unit role name
  mapfile -t units < <(grep -E "$2" "$directory/$host/units")
  for unit in "${units[@]}"; do
    role=${unit#crosscut-} name=${unit#*@}
    role=${role%@*}
    run_on_host "$host" "$crosscut" "${role%-spare}" --config "$directory/$host/crosscut.toml" --name "${name%.service}" \
      &>>"$directory/$host/$unit.log" &
    disown
  done
}

# Disconnects host $1 first, so that its peers receive no reset, as after a power loss.
kill_host() {
  local init_pid
  init_pid=$(<"$directory/$1.pid")
  ip link delete "veth${1##*.}"
  kill -KILL "$init_pid"
  while [[ -e /proc/$init_pid ]]; do sleep 0.05; done
}
