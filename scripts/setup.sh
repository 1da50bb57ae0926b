# Installs what a fresh machine lacks. Sourced by the other scripts, from the repository's root.

# Runs a command while no other script of this checkout installs anything.
in_turn() {
  if command -v flock >/dev/null; then { flock 9 && "$@"; } 9<scripts/setup.sh; else "$@"; fi
}

# Installs Debian packages, each given as COMMAND=PACKAGE, whose commands are missing.
need() {
  local missing=() pair
  for pair in "$@"; do
    command -v "${pair%%=*}" >/dev/null || missing+=("${pair#*=}")
  done
  ((${#missing[@]})) || return 0
  install_packages "${missing[@]}"
}

install_packages() {
  local sudo=()
  if ! command -v apt-get >/dev/null; then
    echo "Please install these with your package manager, and try again: $*" >&2
    return 1
  fi
  ((EUID == 0)) || sudo=(sudo)
  echo "Installing $*" >&2
  in_turn "${sudo[@]}" apt-get update -qq
  in_turn "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null
}

need_rust() {
  need cc=build-essential
  [[ -d $HOME/.cargo/bin ]] && PATH=$PATH:$HOME/.cargo/bin
  if ! command -v cargo >/dev/null; then
    need curl=curl update-ca-certificates=ca-certificates
    curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path
    PATH=$PATH:$HOME/.cargo/bin
  fi
}

need_venv() {
  need python3=python3
  python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv
}

# The tests' Python packages, in an environment of their own.
need_python() {
  need_venv
  cmp -s scripts/requirements.txt .venv/requirements.txt || in_turn install_python_packages
  PATH=$PWD/.venv/bin:$PATH
}

install_python_packages() {
  python3 -m venv .venv
  .venv/bin/pip install --quiet --disable-pip-version-check --no-compile -r scripts/requirements.txt
  cp scripts/requirements.txt .venv/
}

# Builds a subcommand of cargo, given by name and version, if it is missing.
need_cargo() {
  command -v "cargo-$1" >/dev/null || cargo install --quiet --locked --debug "cargo-$1@$2"
}

# The runner of the tests, and the servers and clients that they use.
need_test_tools() {
  need_cargo nextest 0.9.143
  need_python
  need etcd=etcd-server etcdctl=etcd-client promtool=prometheus psql=postgresql-client javac=default-jdk-headless chromium=chromium \
    nft=nftables ip=iproute2 faketime=faketime
  local missing=()
  compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || command -v initdb >/dev/null || missing+=(postgresql)
  [[ -f /usr/share/zoneinfo/Europe/Berlin ]] || missing+=(tzdata)
  [[ -f /usr/share/java/postgresql.jar ]] || missing+=(libpostgresql-jdbc-java)
  grep -qs 'PostgreSQL Unicode' /etc/odbcinst.ini || missing+=(odbc-postgresql unixodbc)
  Rscript -e 'find.package(c("RPostgreSQL", "dbplyr"))[[2]]' &>/dev/null || missing+=(r-cran-rpostgresql r-cran-dbplyr)
  Rscript -e 'find.package("survival")' &>/dev/null || missing+=(r-cran-survival)
  ((${#missing[@]} == 0)) || install_packages "${missing[@]}"
}
