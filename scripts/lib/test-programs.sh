# shellcheck shell=bash

# Installs program $1 from its Debian package, with the privilege command in the further arguments.
install_program() {
  local install=("${@:2}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends)
  "${@:2}" apt-get update -qq || return
  case $1 in
    # Only unpacked, because installing the package would start a Prometheus server.
    promtool)
      mkdir -p target/programs
      (cd target/programs && apt-get download -qq prometheus && dpkg-deb --extract prometheus_*.deb .)
      ;;
    # The dashboard's layout tests depend on the font.
    chromium) "${install[@]}" chromium fonts-dejavu-core ;;
    ip) "${install[@]}" iproute2 ;;
    systemd-analyze) "${install[@]}" systemd ;;
    xz) "${install[@]}" xz-utils ;;
    *) "${install[@]}" "$1" ;;
  esac
}

# Installs each of the named programs that is not on PATH, or exits with code 2.
install_programs() {
  local program privilege=()
  ((EUID == 0)) || privilege=(sudo)
  PATH=$PATH:/usr/sbin:$PWD/target/programs/usr/bin
  for program in "$@"; do
    command -v "$program" >/dev/null && continue
    echo "scripts/test: installing $program" >&2
    if ! install_program "$program" "${privilege[@]}" >&2 || ! command -v "$program" >/dev/null; then
      echo "scripts/test: cannot install $program with apt-get; install it and put it on PATH" >&2
      exit 2
    fi
  done
}
