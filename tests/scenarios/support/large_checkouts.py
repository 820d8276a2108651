"""Checkouts with many files."""

from support.conversations import Checkout

CODEMOD = "find . -name 'file*.py' | xargs sed -i 's/item1/element1/'"


def create_source_files(file_count, line_count=10):
    return {
        f"package{index // 50}/file{index}.py": "".join(
            f"value_{index}_{line} = compute({index + line}, 'item{line}')\n"
            for line in range(line_count)
        )
        for index in range(file_count)
    }


def create_large_checkout(name, file_count, **options):
    return Checkout(name, create_source_files(file_count), **options)
