# Runs independent commands concurrently.

# Unlike getconf, nproc respects the CPU affinity. macOS lacks it.
CORE_COUNT=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Usage: run_job COMMAND_LINE
# Prints the command's output when it has ended, so that the output of concurrent jobs does not interleave. After a
# failure, also appends its last lines to FAILURE_SUMMARY_FILE.
run_job() {
  local output exit_code=0
  SECONDS=0
  output=$(bash -euo pipefail -c "$1" 2>&1 </dev/null) || exit_code=$?
  printf '%s\n=== exit_code=%d seconds=%d: %s\n' "$output" "$exit_code" "$SECONDS" "$1"
  if ((exit_code != 0)); then
    printf '%s\n=== failed: %s\n' "$(tail -n 50 <<<"$output")" "$1" >>"$FAILURE_SUMMARY_FILE"
    return 1
  fi
}

# Usage: run_jobs CORES_PER_JOB COMMAND_LINE...
# Starts the commands in order and runs all of them. Fails if any failed, and then ends its output with their last lines.
# A command may be an exported function.
run_jobs() {
  local summary_file exit_code=0
  summary_file=$(mktemp)
  export -f run_job
  printf '%s\0' "${@:2}" | FAILURE_SUMMARY_FILE=$summary_file \
    xargs -0 -n 1 -P "$(((CORE_COUNT + $1 - 1) / $1))" bash -c 'run_job "$1"' run_job || exit_code=$?
  cat "$summary_file"
  rm "$summary_file"
  return "$exit_code"
}
