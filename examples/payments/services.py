"""Clients of nauset gateway serve and nauset reader serve."""

import http.client
import json
import logging
import time
import urllib.error
import urllib.parse
import urllib.request
from datetime import UTC, datetime
from pathlib import Path


class RefusalError(Exception):
    """A response that a repetition would not change."""

    def __init__(self, status_code: int, body: str):
        super().__init__(f"status_code={status_code}: {body.strip()}")
        self.status_code = status_code


class Service:
    def __init__(self, url: str, token_file: Path):
        self.url = url
        self.headers = {"Authorization": f"Bearer {token_file.read_text().strip()}"}

    def send_request(self, method: str, path: str, query: dict[str, object], body: bytes | None = None) -> dict:
        """Repeats the request until it gets status 200. Both services make that safe, and an error decides nothing."""
        request = urllib.request.Request(f"{self.url}{path}?{urllib.parse.urlencode(query)}", body, self.headers, method=method)
        while True:
            try:
                with urllib.request.urlopen(request, timeout=30) as response:
                    if response.status == 200:
                        return json.load(response)
            except urllib.error.HTTPError as error:
                if error.code != 429 and error.code < 500:
                    raise RefusalError(error.code, error.read().decode()) from error
                logging.warning("%s %s: %s", method, path, error.read().decode().strip())
            except (OSError, http.client.HTTPException) as error:
                logging.warning("%s %s: %r", method, path, error)
            time.sleep(1)

    def submit_message(self, key: str, payload: bytes, recipients: set[int], deadline_millis: int) -> dict:
        """Seals payload for the recipients, and returns the outcome of the idempotency key."""
        query: dict[str, object] = {
            "recipients": ",".join(f"index:{index}" for index in sorted(recipients)),
            "deadline": datetime.fromtimestamp(deadline_millis / 1000, UTC).isoformat(timespec="milliseconds"),
        }
        return self.send_request("PUT", f"/v1/instructions/{key}", query, payload)

    def read_inbox(self, member_index: int, from_ordinal: int, stream: str) -> dict:
        """stream is that of the page which gave from_ordinal, or empty before the first page. The reader refuses another."""
        query: dict[str, object] = {"from_ordinal": from_ordinal, "wait_seconds": 1}
        page = self.send_request("GET", "/v1/inbox", query | ({"stream": stream} if stream else {}))
        if not page["stream"].endswith(f"/inbox/{member_index}"):
            raise SystemExit(f"the reader has stream={page['stream']}; expected the inbox of member_index={member_index}")
        if page["entries"] and page["entries"][-1]["status"] == "key_unavailable":
            logging.warning("ordinal=%d waits for its key in the reader's keyring", page["next_ordinal"])
        return page
