# Installs what a fresh machine lacks. Sourced by the other scripts, from the repository's root.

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
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null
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

# The tests' Python packages, in an environment of their own.
need_python() {
  need python3=python3
  python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv
  if ! cmp -s scripts/requirements.txt .venv/requirements.txt; then
    python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check -r scripts/requirements.txt
    cp scripts/requirements.txt .venv/
  fi
  PATH=$PWD/.venv/bin:$PATH
}
