# Builds the source tree on demand. The caller sets REPOSITORY_ROOT.

source "$REPOSITORY_ROOT/scripts/lib/java.sh"

JVM_OPTIONS_DIRECTORY=$REPOSITORY_ROOT/modules/nauset-admin/src/main/resources/org/nauset/admin/jvm

run_maven() {
  command -v mvn >/dev/null || exit_with_error "the build needs Maven 3.8 or later (https://maven.apache.org)"
  (cd "$REPOSITORY_ROOT" && mvn --batch-mode --no-transfer-progress -Dstyle.color=never "$@")
}

# Covers the sources and the module's built jars. It uses content, not modification times, so a copy of a built tree
# stays up to date.
compute_build_checksum() {
  (
    cd "$REPOSITORY_ROOT" || exit
    {
      find pom.xml modules/*/pom.xml modules/*/src/main -type f -print0
      find "modules/$1/target/lib" -name 'nauset-*.jar' -print0 2>/dev/null || true
    } | LC_ALL=C sort -z | xargs -0 cksum | cksum
  )
}

is_module_built() {
  local stamp_file=$REPOSITORY_ROOT/modules/$1/target/build-checksum
  [[ -f $stamp_file && $(<"$stamp_file") == "$(compute_build_checksum "$1")" ]]
}

# Fills modules/$1/target/lib unless it is up to date. Concurrent callers wait for one build.
build_module() {
  is_module_built "$1" && return
  mkdir -p "$REPOSITORY_ROOT/.mvn/locks"
  (
    # macOS has lockf in place of flock.
    if command -v flock >/dev/null; then flock 9; else lockf 9; fi
    is_module_built "$1" && exit
    echo "Building $1..." >&2
    target_directory=$REPOSITORY_ROOT/modules/$1/target
    # Deleting the jars, instead of overwriting them, leaves running processes their open files.
    rm -rf "${target_directory:?}/lib" "$target_directory/build-checksum"
    run_maven --quiet -Dquick -DskipTests --projects ":$1" --also-make package </dev/null >&2 ||
      exit_with_error "the build of $1 failed"
    compute_build_checksum "$1" >"$target_directory/build-checksum"
  ) 9>"$REPOSITORY_ROOT/.mvn/locks/build"
}
