"""Consumers of nauset reader serve, which record every page."""

import json
import random
import threading
import time

from consortium import Consortium
from event_record import list_fingerprints, reduce_entry
from service_process import HttpClient

CURSOR_NAMES = {"inbox": "ordinal", "entries": "position"}


class Consumer:
    """Follows one stream of one member's reader, and at times reads an earlier page again."""

    def __init__(self, consortium: Consortium, member: int, stream: str, generator: random.Random):
        self.recorder = consortium.recorder
        self.client = HttpClient(consortium.services[f"reader-{member}"].port, consortium.token)
        self.member = member
        self.stream = stream
        self.generator = generator
        self.cursor = 0
        self.watermark = 0

    def follow_stream(self, is_finished: threading.Event) -> None:
        while not is_finished.wait(0.1):
            if self.generator.random() < 0.02:
                self.read_page(self.generator.randint(0, self.cursor), self.generator.choice([1, 50, 300]), False)
            else:
                self.read_page(self.cursor, self.generator.choice([7, 1000, 10_000]), True)

    def try_advance(self) -> bool:
        cursor = self.cursor
        self.read_page(cursor, 7, True)
        return self.cursor > cursor

    def read_page(self, cursor: int, limit: int, is_following: bool) -> None:
        cursor_name = CURSOR_NAMES[self.stream]
        path = f"/v1/{self.stream}?from_{cursor_name}={cursor}&limit={limit}&wait_seconds={self.generator.choice([0, 1, 3])}"
        start_time = time.time()
        code, text = self.client.send_request("GET", path, 15)
        fields = {"member": self.member, "stream": self.stream, "cursor": cursor, "limit": limit, "start_time": start_time}
        if code != 200:
            self.recorder.add_event("page_error", **fields, code=code, text=text)
            return
        page = json.loads(text)
        entries = list(map(reduce_entry, page["entries"])) if self.stream == "inbox" else list_fingerprints(page["entries"])
        next_cursor = page[f"next_{cursor_name}"]
        self.recorder.add_event("page", **fields, entries=entries, next_cursor=next_cursor, watermark=page["watermark"])
        if is_following:
            self.cursor, self.watermark = next_cursor, max(self.watermark, page["watermark"])
