"""Git checkouts that each have their own author and token."""

from support.directories import Directory


class UserCheckout(Directory):
    """A git repository with one commit of `files`, or a git clone of the checkout `origin`."""

    def __init__(self, name, variables, files=None, origin=None):
        super().__init__(name)
        self.variables, self.session = variables | {"CDG_AUTHOR": name}, f"session-{name}"
        if origin:
            origin.run_process(["git", "clone", "-q", origin.root, self.root])
        elif files is not None:
            self.create_first_commit(files)
