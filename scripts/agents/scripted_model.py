"""A loopback server that scripts the streaming APIs of Anthropic, OpenAI and Gemini."""

import json
import re
import time
import uuid
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Json = dict[str, Any]


@dataclass
class ToolCall:
    name: str
    # A string is the input of one of Codex's free-form tools.
    arguments: Json | str
    namespace: str | None = None


@dataclass
class Reply:
    text: str
    calls: tuple[ToolCall, ...] = ()
    delay_seconds: float = 0


class ScriptedModel(ThreadingHTTPServer):
    """Serves each conversation from the script whose key is in its latest task."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ModelHandler)
        self.scripts: dict[str, deque[Reply]] = {}
        self.requests: list[str] = []

    def add_script(self, *replies: Reply) -> str:
        key = f"script-{uuid.uuid4().hex}"
        self.scripts[key] = deque(replies)
        return key

    def pop_reply(self, request: Json) -> Reply:
        self.requests.append(json.dumps(request))
        is_auxiliary = "input" not in request and not request.get("tools")
        items = request.get("messages") or request.get("contents") or request["input"]
        tasks = [item for item in items if item.get("role") == "user" or "recipient" in item]
        keys = re.findall(r"script-[0-9a-f]{32}", json.dumps(tasks))
        if keys and not is_auxiliary and self.scripts[keys[-1]]:
            return self.scripts[keys[-1]].popleft()
        return Reply("Done.")


def generate_id(prefix: str) -> str:
    return f"{prefix}_{uuid.uuid4().hex}"


def generate_anthropic_events(model: str, reply: Reply) -> Iterator[Json]:
    usage = {"input_tokens": 1, "output_tokens": 1}
    message = {"id": generate_id("msg"), "type": "message", "role": "assistant", "model": model}
    yield {"type": "message_start", "message": message | {"content": [], "usage": usage}}
    for index, call in enumerate([None, *reply.calls]):
        block: Json = {"type": "text", "text": ""}
        delta = {"type": "text_delta", "text": reply.text}
        if call:
            block = {"type": "tool_use", "id": generate_id("toolu"), "name": call.name, "input": {}}
            delta = {"type": "input_json_delta", "partial_json": json.dumps(call.arguments)}
        yield {"type": "content_block_start", "index": index, "content_block": block}
        yield {"type": "content_block_delta", "index": index, "delta": delta}
        yield {"type": "content_block_stop", "index": index}
    reason = "tool_use" if reply.calls else "end_turn"
    yield {"type": "message_delta", "delta": {"stop_reason": reason}, "usage": usage}
    yield {"type": "message_stop"}


def generate_openai_events(model: str, reply: Reply) -> Iterator[Json]:
    response = {"id": generate_id("resp"), "model": model}
    yield {"type": "response.created", "response": response}
    item: Json = {"type": "message", "id": generate_id("msg"), "role": "assistant"}
    item["content"] = [{"type": "output_text", "text": reply.text}]
    yield {"type": "response.output_item.done", "item": item}
    for call in reply.calls:
        item = {"call_id": generate_id("call"), "name": call.name, "namespace": call.namespace}
        if isinstance(call.arguments, str):
            item |= {"type": "custom_tool_call", "input": call.arguments}
        else:
            item |= {"type": "function_call", "arguments": json.dumps(call.arguments)}
        yield {"type": "response.output_item.done", "item": item}
    yield {"type": "response.completed", "response": response}


def generate_gemini_events(model: str, reply: Reply) -> Iterator[Json]:
    parts: list[Json] = [{"text": reply.text}]
    parts += [{"functionCall": {"name": call.name, "args": call.arguments}} for call in reply.calls]
    candidate = {"content": {"role": "model", "parts": parts}, "finishReason": "STOP"}
    yield {"candidates": [candidate], "modelVersion": model, "responseId": generate_id("resp")}


class ModelHandler(BaseHTTPRequestHandler):
    server: ScriptedModel

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        generators = {
            "messages": generate_anthropic_events,
            "responses": generate_openai_events,
            "streamGenerateContent": generate_gemini_events,
        }
        # Gemini's path ends with MODEL:METHOD.
        model, _, method = self.path.partition("?")[0].rpartition("/")[2].rpartition(":")
        generate_events = generators.get(method)
        if not generate_events:
            self.send_error(404)
            return
        request = json.loads(body)
        reply = self.server.pop_reply(request)
        events = list(generate_events(model or request["model"], reply))
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.end_headers()
        for event in events:
            time.sleep(reply.delay_seconds / len(events))
            header = f"event: {event['type']}\n" if "type" in event else ""
            self.wfile.write(f"{header}data: {json.dumps(event)}\n\n".encode())

    def log_message(self, format: str, *arguments: object) -> None:
        """Requests are not logged."""
