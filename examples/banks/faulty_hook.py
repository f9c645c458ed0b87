"""A hook that fails, answers nonsense and contradicts itself. Its usage is that of hook.py."""

import random
import sys
from pathlib import Path

import hook
from client import Json

FAILURE_RATE = 0.01
# Each question about a payment with this remittance text gets a random answer.
RANDOM_ANSWER_TEXT = "Screened at random"


def answer_question(question: Json) -> Json:
    if random.random() < FAILURE_RATE:
        return {"status": "maybe", "echo": question}
    if question.get("payment", {}).get("remittance") == RANDOM_ANSWER_TEXT:
        return random.choice([{"status": "accepted"}, hook.reject_request("MS03")])
    return hook.answer_question(question)


if __name__ == "__main__":
    hook.run_hook(sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]), answer_question)
