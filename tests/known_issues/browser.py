"""A headless Chromium with one page, driven through the DevTools protocol on a pair of pipes."""

import contextlib
import json
import os
import signal
import socket
import subprocess

from cluster import WAIT_TIMEOUT_SECS, require_condition

OPTIONS = [
    "--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking",
    "--disable-quic", "--disable-component-update", "--disable-sync", "--remote-debugging-pipe",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]  # fmt: skip


class Browser:
    def __init__(self, directory):
        self.socket, remote = socket.socketpair()
        self.socket.settimeout(WAIT_TIMEOUT_SECS)
        self.buffer, self.request_id, self.session = b"", 0, {}
        options = [*OPTIONS, f"--user-data-dir={directory}"]
        options += ["--no-sandbox"] if os.geteuid() == 0 else []
        # Chromium reads commands from descriptor 3, and answers on 4.
        command = ["sh", "-c", 'exec chromium "$@" 3<&0 4<&0 </dev/null', "sh", *options]
        with remote:
            outputs = dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
            self.process = subprocess.Popen(
                command, stdin=remote, start_new_session=True, **outputs
            )

    def close(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        self.socket.close()

    def call_method(self, method, **parameters):
        self.request_id += 1
        request = {"id": self.request_id, "method": method, "params": parameters, **self.session}
        self.socket.sendall(json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                chunk = self.socket.recv(1 << 16)
                require_condition(chunk, "chromium has exited")
                self.buffer += chunk
            text, _, self.buffer = self.buffer.partition(b"\0")
            message = json.loads(text)
            if message.get("id") == self.request_id:
                require_condition("result" in message, f"{method} failed: {message}")
                return message["result"]

    def open_page(self, url):
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)
        self.call_method("Emulation.setFocusEmulationEnabled", enabled=True)
        self.set_viewport(1280, 800)
        self.call_method("Page.navigate", url=url)

    def set_viewport(self, width, height):
        options = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.call_method("Emulation.setDeviceMetricsOverride", **options)

    def evaluate_script(self, expression):
        result = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)
        require_condition("exceptionDetails" not in result, f"{expression} failed: {result}")
        return result["result"].get("value")

    def get_text(self, selector):
        """Returns the rendered text of the first match of `selector`, or "" without one."""
        element = f"document.querySelector({json.dumps(selector)})"
        return self.evaluate_script(f"{element}?.innerText") or ""

    def locate_text(self, selector, text):
        """Returns the start of the first match of `selector` that has `text`, in the viewport's
        coordinates. Returns None if it is missing, clipped or outside the viewport."""
        return self.evaluate_script(
            f"""(() => {{
              const elements = [...document.querySelectorAll({json.dumps(selector)})];
              const element = elements.find((it) => it.textContent.includes({json.dumps(text)}));
              const box = element?.getClientRects()[0];
              const point = box && {{ x: box.left + 4, y: box.top + 8 }};
              const top = point && document.elementFromPoint(point.x, point.y);
              return top && element.contains(top) ? point : null;
            }})()"""
        )

    def scroll_to_element(self, selector):
        self.evaluate_script(f"document.querySelector({json.dumps(selector)}).scrollIntoView()")

    def send_mouse_event(self, event_type, point):
        options = {"type": event_type, "button": "left", "clickCount": 1, **point}
        self.call_method("Input.dispatchMouseEvent", **options)
