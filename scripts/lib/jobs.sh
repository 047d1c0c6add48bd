# Runs independent commands concurrently.

# Unlike getconf, nproc respects the CPU affinity. macOS lacks it.
CORE_COUNT=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Usage: run_job COMMAND_LINE
# Prints the command's output when it has ended, so that the output of concurrent jobs does not interleave.
run_job() {
  local output exit_code=0
  SECONDS=0
  output=$(bash -euo pipefail -c "$1" 2>&1 </dev/null) || exit_code=$?
  printf '%s\n=== exit_code=%d seconds=%d: %s\n' "$output" "$exit_code" "$SECONDS" "$1"
  ((exit_code == 0))
}

# Usage: run_jobs CORES_PER_JOB COMMAND_LINE...
# Starts the commands in order and runs all of them. Fails if any failed. A command may be an exported function.
run_jobs() {
  export -f run_job
  printf '%s\0' "${@:2}" | xargs -0 -n 1 -P "$(((CORE_COUNT + $1 - 1) / $1))" bash -c 'run_job "$1"' run_job
}
