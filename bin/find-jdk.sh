# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME of a JDK 25 or later, or exits with instructions.

is_supported_jdk() {
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
  local candidate java_on_path
  if is_supported_jdk "${JAVA_HOME:-}"; then
    export JAVA_HOME
    return
  fi
  java_on_path=$(command -v java) && java_on_path=$(readlink -f "$java_on_path")
  for candidate in "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'END'
nunatak: no JDK 25 found in JAVA_HOME, PATH or the usual install directories. Install one:
  Debian 13, Ubuntu 24.04:  sudo apt-get install openjdk-25-jdk-headless
  Fedora:                   sudo dnf install java-25-openjdk-devel
  macOS:                    brew install --cask temurin@25
  any system:               unpack Temurin 25 from https://adoptium.net and set JAVA_HOME
END
  exit 1
}

require_maven() {
  command -v mvn >/dev/null && return
  echo "nunatak: building needs Maven 3.8 or later on PATH (Debian, Ubuntu: sudo apt-get install maven; macOS: brew install maven)" >&2
  exit 1
}

find_jdk
