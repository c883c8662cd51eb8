"""`ripplemap web`, and a headless Chromium that looks at it."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from programs import RIPPLEMAP
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_S = 90
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1280,900",
]


@contextlib.contextmanager
def serve(*arguments: str) -> Iterator[tuple[str, str]]:
    """Yields the page's address and its token."""
    command = [RIPPLEMAP, "web", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout is not None
            url, token = server.stdout.readline().strip().split("#token=")
            yield url, token
        finally:
            server.terminate()


@contextlib.contextmanager
def serve_maps(maps: list[dict[str, Any]]) -> Iterator[tuple[str, str]]:
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder, f"{i}.json") for i in range(len(maps))]
        for file, content in zip(files, maps):
            file.write_text(json.dumps(content))
        with serve(*(f"--map={file}" for file in files)) as address:
            yield address


class Page(contextlib.AbstractContextManager["Page"]):
    def __init__(self, url: str) -> None:
        options: Any = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        options.accept_insecure_certs = True  # a test cluster has an authority of its own
        for flag in CHROMIUM_FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        self.driver: Any = webdriver.Chrome(service=Service("chromedriver"), options=options)
        self.url = url

    def __exit__(self, *_: object) -> None:
        self.driver.quit()

    def open(self, fragment: str) -> None:
        """Loads the page afresh, as someone who was sent the link would."""
        self.driver.get("about:blank")
        self.driver.get(f"{self.url}#{fragment}")
        self.find('main[aria-busy="false"]')

    def find(self, selector: str) -> WebElement:
        self.wait(lambda: self.find_all(selector), f"the page never had {selector}")
        return self.find_all(selector)[0]

    def find_all(self, selector: str) -> list[WebElement]:
        return list(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def text(self) -> str:
        return str(self.driver.execute_script("return document.querySelector('main').innerText"))

    def wait_for(self, text: str) -> None:
        self.wait(lambda: text in self.text(), f"the page never showed {text!r}")

    def wait(self, condition: Callable[[], object], message: str = "") -> None:
        WebDriverWait(self.driver, PATIENCE_S, poll_frequency=0.01).until(lambda _: condition(), message)
