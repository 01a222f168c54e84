# Sourced by the scripts beside it. Sets JAVA_HOME to a JDK 25 or later, or exits with installation advice.
# shellcheck shell=bash

is_supported_jdk() {
    local major_version
    major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
    [[ -x $1/bin/javac && ${major_version:-0} -ge 25 ]]
}

find_java_home() {
    local candidate java_on_path
    java_on_path=$(readlink -f "$(command -v java)" || true)
    for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* "$HOME"/.sdkman/candidates/java/* \
        "${XDG_CACHE_HOME:-$HOME/.cache}/lucerna/jdk/lib/jvm"; do
        if is_supported_jdk "$candidate"; then
            echo "$candidate"
            return
        fi
    done
    return 1
}

JAVA_HOME=$(find_java_home) || {
    cat >&2 <<'ADVICE'
error: Lucerna needs a JDK 25 or later, and none was found. Install one and run this again:
  Debian 13, Ubuntu 24.04:  sudo apt-get install openjdk-25-jdk-headless
  with micromamba:          micromamba create -y -p ~/.cache/lucerna/jdk -c conda-forge openjdk=25
If it is installed in an unusual location, set JAVA_HOME.
ADVICE
    exit 1
}
export JAVA_HOME

run_maven() {
    command -v mvn >/dev/null || {
        echo "error: building Lucerna needs Maven 3.8 or later (sudo apt-get install maven)" >&2
        exit 1
    }
    MAVEN_OPTS="--sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress "$@"
}
