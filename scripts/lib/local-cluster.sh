# A local cluster in a temporary working directory. The caller sets nauset, and config_pattern with %d for the index.
: "${nauset:?}" "${config_pattern:?}"

base_port=${BASE_PORT:-17200}
validator_pids=()
work_directory=$(mktemp -d)

clean_up() {
  kill "${validator_pids[@]}" 2>/dev/null || true
  wait
  rm -rf "$work_directory"
}
trap clean_up EXIT

start_validator() {
  "$nauset" validator run --config "${config_pattern/\%d/$1}" &
  validator_pids[$1]=$!
}

stop_validator() {
  kill "${validator_pids[$1]}"
  wait "${validator_pids[$1]}" || true
  unset "validator_pids[$1]"
}

# Usage: wait_until COMMAND...
wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    ((SECONDS < deadline)) || exit_with_error "timeout after 120 s: $*"
    sleep 0.2
  done
}

is_ready() {
  curl --silent --fail --output /dev/null "http://127.0.0.1:$((base_port + 3 * $1 + 2))/readyz"
}

cd "$work_directory" || exit
