"""A disk that loses unsynced writes: ext4 on a loop device, whose image has only what reached the device."""
import subprocess

MEGABYTES = 500
LAZY = "commit=600,data=writeback,noauto_da_alloc"  # so that ext4 makes up for no missing sync


def run(*command: str) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Disk:
    def __init__(self, image: str, folder: str) -> None:
        self.image, self.folder = image, folder
        run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", image, f"{MEGABYTES}M")
        self.mount()

    def mount(self) -> None:
        run("mount", "-o", f"loop,X-mount.mkdir,{LAZY}", self.image, self.folder)

    def sync(self) -> None:
        run("sync", "--file-system", self.folder)

    def freeze(self) -> None:
        """Every write then hangs in the kernel, and not even a kill ends it."""
        run("fsfreeze", "--freeze", self.folder)

    def thaw(self) -> None:
        run("fsfreeze", "--unfreeze", self.folder)

    def lose_power(self) -> None:
        """Its users must be dead. The image is copied first, since unmounting would sync it."""
        run("cp", "--sparse=always", self.image, self.image + ".cut")
        run("umount", self.folder)
        run("mv", self.image + ".cut", self.image)
        self.mount()
