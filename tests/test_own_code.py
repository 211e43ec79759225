"""A library is known by its installer's record, and not by the name of its folder."""

from meshcut.project.own_code import installed_path, is_model_file, is_users_file


def test_what_pip_has_put_in_any_folder_is_installed(tmp_path, monkeypatch):
    (record := tmp_path / "lib-1.0.dist-info" / "RECORD").parent.mkdir()
    record.write_text("lib/model.py,sha256=x,1\noptax/base.py,,\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert installed_path(f"{tmp_path}/lib/model.py") == "lib/model.py"
    assert is_model_file(f"{tmp_path}/lib/model.py") and not is_users_file(f"{tmp_path}/lib/model.py")
    assert not is_model_file(f"{tmp_path}/optax/base.py")
    assert is_users_file(f"{tmp_path}/job.py") and is_users_file(f"{tmp_path}/lib/added.py")


def test_a_users_folder_with_a_librarys_name_is_the_users(tmp_path):
    assert is_users_file(f"{tmp_path}/models/transformers/encoder.py")
