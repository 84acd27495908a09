"""Runs inside Blender, in the shot's directory. Saves shot.blend: a textured cube that rotates."""

import os

import bpy  # type: ignore[import]

scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.render.resolution_x, scene.render.resolution_y = 480, 270
scene.render.image_settings.file_format = "OPEN_EXR"
scene.render.image_settings.color_depth = "16"
scene.render.filepath = "//frames/frame.####"
scene.cycles.samples = 4
scene.cycles.use_denoising = False

cube = bpy.data.objects["Cube"]
for frame, angle in ((1, 0.0), (24, 1.5)):
    cube.rotation_euler.z = angle
    cube.keyframe_insert("rotation_euler", frame=frame)

tree = cube.active_material.node_tree
texture = tree.nodes.new("ShaderNodeTexImage")
texture.image = bpy.data.images.load(os.path.abspath("checker.tx"))
tree.links.new(texture.outputs["Color"], tree.nodes["Principled BSDF"].inputs["Base Color"])

# A relative path makes each node read the texture through its own mount.
texture.image.filepath_raw = "//checker.tx"
bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath("shot.blend"), relative_remap=False)
