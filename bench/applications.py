"""A studio's programs that compare_programs.py times, with their inputs and result checks."""

import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from programs import Program, check_equal, check_tree, run_program
from systems import CommandError

PYTHON_PACKAGE_NAMES = ("numpy", "pandas", "scipy")
SEARCH_PATH_LENGTH = 60
FRAME_COUNT = 24
FRAME_RANGE = f"1-{FRAME_COUNT}"
IMPORT_SCRIPT = ("import numpy, pandas, scipy.linalg, scipy.optimize;"
                 "print(*(module.__file__.split('software/')[1]"
                 " for module in (numpy, pandas, scipy)))")
BLENDER_SCRIPT = ("import bpy; scene = bpy.context.scene; scene.cycles.samples = 1;"
                  "scene.cycles.use_denoising = False; scene.render.resolution_percentage = 50")
BLENDER_FRAME_COUNT = 4


def find_executable(name: str, prefix: Path) -> str:
    """Returns the path of `name` in the environment at `prefix`, or else in PATH."""
    path = shutil.which(name, path=prefix / "bin") or shutil.which(name)
    if path is None:
        raise CommandError(f"{name} is in neither {prefix / 'bin'} nor PATH")
    return path


def create_software_tree(directory: Path, prefix: Path) -> list[str]:
    """Returns a search path, relative to the parent of `directory`, that ends with the packages."""
    paths = [directory / f"package{index}/1.0/platform-linux/python"
             for index in range(SEARCH_PATH_LENGTH)]
    for index, path in enumerate(paths):
        (path / f"package{index}").mkdir(parents=True)
        (path / f"package{index}/__init__.py").touch()
    for name, path in zip(PYTHON_PACKAGE_NAMES, paths[-len(PYTHON_PACKAGE_NAMES):]):
        source = next(prefix.glob(f"lib/python3*/site-packages/{name}"))
        shutil.copytree(source, path / name, ignore=shutil.ignore_patterns("*.pyc"))
    run_program(directory, find_executable("python", prefix), "-m", "compileall", "-qj8", ".")
    return [str(path.relative_to(directory.parent)) for path in paths]


def list_import_programs(input_directory: Path, prefix: Path) -> list[Program]:
    software = input_directory / "software"
    search_path = create_software_tree(software, prefix)
    command = ["setpriv", "--reuid=61000", "--regid=61000", "--clear-groups", "env",
               f"PYTHONPATH={':'.join(search_path)}", f"LD_LIBRARY_PATH={prefix / 'lib'}",
               "OPENBLAS_NUM_THREADS=1", find_executable("python", prefix), "-c", IMPORT_SCRIPT]
    expected_paths = [
        f"{path.removeprefix('software/')}/{name}/__init__.py"
        for name, path in zip(PYTHON_PACKAGE_NAMES, search_path[-len(PYTHON_PACKAGE_NAMES):])]

    def check_imports(_: Path, output: str) -> None:
        check_equal("imported files", output.split(), expected_paths)

    return [
        Program("rsync of Python packages", 0, ["rsync", "-a", software, "."],
                lambda root, _: check_tree(root / "software", software), "software"),
        Program("A non-owner's imports, cold", 1, command, check_imports),
        Program("A non-owner's imports, warm", 1, command, check_imports),
    ]


def list_image_programs(input_directory: Path, prefix: Path) -> list[Program]:
    """Each program's pixels must equal those of the same command on a local disk."""
    oiiotool, ffmpeg, blender = (
        find_executable(name, prefix) for name in ("oiiotool", "ffmpeg", "blender"))
    reference_root = input_directory / "reference"
    reference_root.mkdir()

    def hash_images(directory: Path) -> list[str]:
        names = sorted(path.name for path in directory.iterdir())
        output = run_program(directory, oiiotool, "--info", "--hash", *names)
        return names + [line for line in output.splitlines() if "SHA-1" in line]

    def make_check(directory_name: str) -> Callable[[Path, str], None]:
        expected = hash_images(reference_root / directory_name)
        return lambda root, _: check_equal("images", hash_images(root / directory_name), expected)

    def make_program(name: str, mount_index: int, directory_name: str,
                     arguments: Sequence[str]) -> Program:
        command = ["sh", "-c", 'mkdir "$0" && exec "$@"', directory_name, *arguments]
        run_program(reference_root, *command)
        return Program(name, mount_index, command, make_check(directory_name), directory_name)

    return [
        make_program("ffmpeg writes DPX", 0, "plates", [
            ffmpeg, "-f", "lavfi", "-i", "testsrc2=size=2048x1080", "-frames:v", str(FRAME_COUNT),
            "-pix_fmt", "gbrp10", "plates/plate.%04d.dpx"]),
        make_program("oiiotool, DPX to EXR", 2, "frames", [
            oiiotool, "--frames", FRAME_RANGE, "plates/plate.#.dpx", "-d", "half",
            "--compression", "none", "-o", "frames/frame.#.exr"]),
        make_program("ffmpeg reads EXR", 3, "previews", [
            ffmpeg, "-i", "frames/frame.%04d.exr", "-s", "512x270", "previews/preview.%04d.png"]),
        make_program("Blender renders EXR", 0, "renders", [
            blender, "--background", "--factory-startup", "--engine", "CYCLES", "--python-expr",
            BLENDER_SCRIPT, "--render-format", "OPEN_EXR", "--render-output", "renders/frame.####",
            "--frame-end", str(BLENDER_FRAME_COUNT), "--render-anim"]),
    ]


def make_install_program(input_directory: Path, prefix: Path) -> Program:
    """Fills a package cache on the local disk, so that the timed command needs no network."""
    command = [find_executable("micromamba", prefix), "create", "--yes", "--root-prefix",
               str(input_directory / "conda"), "--channel", "conda-forge", "python", "numpy"]
    run_program(input_directory, *command, "--prefix", input_directory / "environment")

    def check_environment(root: Path, _: str) -> None:
        output = run_program(root, "environment/bin/python", "-B", "-c",
                             "import numpy; print(numpy.arange(5).sum())")
        check_equal("sum", output, "10\n")

    return Program("conda install", 0,
                   [*command, "--offline", "--always-copy", "--prefix", "./environment"],
                   check_environment)


def list_applications(input_directory: Path, prefix: Path) -> list[Program]:
    """Returns the programs in order. `prefix` is the conda environment that provides them."""
    return [*list_import_programs(input_directory, prefix),
            *list_image_programs(input_directory, prefix),
            make_install_program(input_directory, prefix)]
