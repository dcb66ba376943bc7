"""The man pages and the shell completion agree with `keel --help`."""

import json
import re

import pytest

from harness import run_command, run_keel


def list_commands(*words):
    """Yields the words and the long options of each command that has no subcommands."""
    text = run_keel(*words, "--help").stdout
    subcommands = re.findall(r"^  ([a-z][\w-]*)", text.partition("\nSubcommands:")[2], re.M)
    if not subcommands:
        yield words, set(re.findall(r"^ {2,4}(?:-\w,)?(--[\w-]+)", text, re.M))
    for subcommand in subcommands:
        yield from list_commands(*words, subcommand)


@pytest.fixture(scope="module")
def commands():
    commands = dict(list_commands())
    assert "--limit-iops" in commands["volume", "update"]
    return commands


@pytest.fixture(scope="module")
def complete_words():
    """A function that returns the completions of its last argument."""
    script = f"""
        source /usr/share/bash-completion/bash_completion
        {run_keel("generate", "completion").stdout}
        COMP_WORDS=(keel "$@") COMP_CWORD=$# COMP_LINE="keel $*" COMP_POINT=${{#COMP_LINE}}
        _keel
        echo "${{COMPREPLY[*]}}" """
    return lambda *words: set(run_command("bash", "-c", script, "bash", *words).stdout.split())


def test_man_pages_describe_every_command_and_option(commands, tmp_path):
    run_keel("generate", "man-pages", tmp_path)
    pages = {}
    for path in tmp_path.iterdir():
        result = run_command("groff", "-man", "-ww", "-Tascii", "-P-cbou", "-rLL=500n", path)
        assert not result.stderr
        pages[path.stem] = result.stdout
    for words, options in commands.items():
        assert f"keel-{words[0]}(1)" in pages["keel"]
        sections = re.split(r"^   (?=keel )", pages[f"keel-{words[0]}"], flags=re.M)
        section, = [text for text in sections if f"\n       keel {' '.join(words)} " in text]
        assert set(re.findall(r"^ {7}(?:-\w, )?(--[\w-]+)", section, re.M)) == options - {"--help"}


def test_completion_offers_every_command_and_option(commands, complete_words):
    for words, options in commands.items():
        assert words[-1] in complete_words(*words[:-1], "")
        assert complete_words(*words, "--") == options


def test_completion_follows_arguments_and_offers_choices(complete_words):
    assert complete_words("volume", "create", "list", "--si") == {"--size"}
    assert complete_words("dev", "up", "--nodes", "3", "--media", "") == {"file", "ram"}
    assert complete_words("dev", "up", "--directory", "") == set()


def test_openapi_document_needs_no_controller():
    assert "/v1/volumes" in json.loads(run_keel("generate", "openapi").stdout)["paths"]
