"""Every relative Markdown link, and every page of the manual that a file names, exists."""

import os
import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
CODE_BLOCK_PATTERN = re.compile(r"(?ms)^ *```.*?^ *```")
LINK_PATTERN = re.compile(r"\]\(([^):\s]+)\)")  # A URL contains a colon.
PAGE_PATTERN = re.compile(r"\bdocs/[\w/-]+\.\w+(?:#[\w-]+)?")


def list_repository_files(root_directory):
    """Omits build directories and caches. A source archive has no Git metadata to ask."""
    for directory, subdirectory_names, file_names in os.walk(root_directory):
        subdirectory_names[:] = [name for name in subdirectory_names
                                 if not re.fullmatch(r"build.*|__pycache__|\.git|\..*cache", name)]
        yield from (path for name in file_names if (path := Path(directory, name)).is_file())


def read_prose(path):
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_anchors(path):
    """Returns the fragment that GitHub derives from each heading."""
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"(?m)^#+ (.*)", read_prose(path))}


def list_references(path, root_directory):
    """Yields each target in the file at `path`, with the directory that it is relative to."""
    if path.suffix == ".md":
        yield from ((target, path.parent) for target in LINK_PATTERN.findall(read_prose(path)))
    text = path.read_text(errors="replace")
    yield from ((target, root_directory) for target in PAGE_PATTERN.findall(text))


def find_broken_references(root_directory):
    broken_references = set()
    for path in list_repository_files(root_directory):
        for target, base_directory in list_references(path, root_directory):
            file_name, _, anchor = target.partition("#")
            target_path = base_directory / file_name if file_name else path
            if not target_path.exists() or (anchor and anchor not in list_anchors(target_path)):
                broken_references.add(f"{path.relative_to(root_directory)}: {target}")
    return sorted(broken_references)


def test_links_and_paths_of_the_repository_have_targets():
    assert find_broken_references(ROOT_DIRECTORY) == []


def test_missing_files_and_headings_are_reported(tmp_path):
    manual = tmp_path / "docs"
    manual.mkdir()
    (manual / "a.md").write_text("# `One` step\n```sh\n# Comment\n[x](ignored.md)\n```\n"
                                 "[x](#one-step) [x](#comment) [x](b.md) [x](https://example.org)")
    (tmp_path / "code.h").write_text(f"// {manual.name}/a.md#one-step and {manual.name}/c.md.")
    assert find_broken_references(tmp_path) == [
        f"code.h: {manual.name}/c.md", f"{manual.name}/a.md: #comment", f"{manual.name}/a.md: b.md"]
