//! Converts a file between its form on disk and the form that git commits, which the thread stores.
//!
//! Git does the conversion itself, in a temporary index and object directory, so filters, line
//! endings, `ident` and `working-tree-encoding` behave as in `git add` and `git checkout`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use cdg_delta::FileMode;
use tempfile::TempDir;

use super::{
    ATTRIBUTES_FILE_NAME, Repository, Settings, TreeEntry, create_error, join_fields, quote_path,
    split_fields,
};
use crate::disk::content::FileContent;
use crate::disk::{is_recordable_path, join_path, list_ancestors};
use crate::error::{IoContext, Result};

/// The first three can change a file that has no carriage return.
const ATTRIBUTE_NAMES: [&str; 6] = [
    "filter",
    "ident",
    "working-tree-encoding",
    "text",
    "crlf",
    "eol",
];

#[derive(Clone, Copy)]
struct Attributes {
    has_filter: bool,
    /// A filter, `ident` or an encoding applies.
    is_transformed: bool,
    may_be_text: bool,
    has_crlf_on_disk: bool,
}

#[derive(Clone, Copy)]
pub enum Conversion {
    /// From the file that is on disk at its path to the stored form.
    Clean,
    /// The same for content that is no longer at its path.
    CleanDetached,
    /// From the stored form to the form on disk.
    Smudge,
}

#[derive(Default)]
pub struct ConversionReport {
    pub filtered_paths: Vec<String>,
    /// The reason for each path at which git failed.
    pub failures: HashMap<String, String>,
}

pub(super) type NamedContent<'a> = (&'a str, &'a mut FileContent);

impl Repository {
    /// Returns `false` if no attributes file for `path` mentions a transformation. That spares most
    /// hooks a git process.
    fn may_transform(&self, settings: &Settings, path: &str) -> bool {
        let mentions_transformation = |file: PathBuf| {
            // Git decides about a symlink, which may lead to a FIFO or a device.
            if file
                .symlink_metadata()
                .is_ok_and(|metadata| !metadata.is_file())
            {
                return Some(true);
            }
            let text = match fs::read(&file) {
                Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => return None,
                Err(_) => return Some(true),
            };
            Some(ATTRIBUTE_NAMES[..3].iter().any(|name| text.contains(name)))
        };
        let Some(outer_files) = settings.attribute_files.clone() else {
            return true;
        };
        let mut outer_files = outer_files.into_iter().chain([self.get_attributes_path()]);
        let mut paths =
            list_ancestors(path).map(|directory| join_path(directory, ATTRIBUTES_FILE_NAME));
        outer_files.any(|file| mentions_transformation(file) == Some(true))
            || paths.any(|path| {
                mentions_transformation(self.root.join(&path))
                    .unwrap_or_else(|| settings.tracked_attribute_paths.contains(&path))
            })
    }

    pub(crate) fn has_filter(&self, settings: &Settings, path: &str) -> Result<bool> {
        Ok(!self
            .select_filtered_paths(settings, vec![path.to_owned()])?
            .is_empty())
    }

    pub(crate) fn select_filtered_paths(
        &self,
        settings: &Settings,
        paths: Vec<String>,
    ) -> Result<Vec<String>> {
        self.select_paths(
            settings.open_submodules(self),
            paths,
            |repository, paths| {
                paths.retain(|path| {
                    repository.may_transform(settings.select_repository(repository), path)
                });
                let mut attributes = repository
                    .list_attributes(paths.iter().copied())?
                    .into_iter();
                paths.retain(|_| {
                    attributes
                        .next()
                        .is_some_and(|attributes| attributes.has_filter)
                });
                Ok(())
            },
        )
    }

    /// Lets each repository `retain` some of its own `paths`.
    fn select_paths(
        &self,
        submodules: Vec<Repository>,
        paths: Vec<String>,
        retain: impl Fn(&Repository, &mut Vec<&str>) -> Result<()>,
    ) -> Result<Vec<String>> {
        let mut selected_paths = Vec::new();
        for (repository, paths) in self.group_by_repository(submodules, paths, |path| path) {
            let mut paths = Vec::from_iter(
                paths
                    .iter()
                    .filter_map(|path| repository.strip_prefix(path)),
            );
            retain(&repository, &mut paths)?;
            selected_paths.extend(paths.into_iter().map(|path| repository.add_prefix(path)));
        }
        Ok(selected_paths)
    }

    /// Returns those of `paths` that have no filter, by the attributes of the disk and of the index.
    pub(crate) fn select_unfiltered_paths(&self, paths: Vec<String>) -> Result<Vec<String>> {
        self.select_paths(self.open_submodules()?, paths, |repository, paths| {
            for options in [&[][..], &["--cached"]] {
                if paths.is_empty() {
                    break;
                }
                let arguments = [&["check-attr", "-z", "--stdin"], options, &["filter"]].concat();
                let output = repository.run(&arguments, &join_fields(paths.iter().copied()))?;
                let mut values = split_fields(&output).into_iter().skip(2).step_by(3);
                paths.retain(|_| matches!(values.next(), Some(Some("unspecified" | "unset"))));
            }
            Ok(())
        })
    }

    /// Returns those of `paths` whose filter has no command. Git ignores such an attribute.
    pub(crate) fn select_driverless_paths(
        &self,
        settings: &Settings,
        paths: Vec<String>,
    ) -> Result<Vec<String>> {
        self.select_paths(
            settings.open_submodules(self),
            paths,
            |repository, paths| {
                let pattern = r"^filter\..*\.(clean|process)$";
                let commands = repository.query(&["config", "-z", "--get-regexp", pattern, "."])?;
                let drivers = Vec::from_iter(
                    commands
                        .iter()
                        .flat_map(|text| text.split('\0'))
                        .filter_map(|item| {
                            let key = item.split_once('\n')?.0.strip_prefix("filter.")?;
                            Some(key.rsplit_once('.')?.0)
                        }),
                );
                let arguments = ["check-attr", "-z", "--stdin", "filter"];
                let output = repository.run(&arguments, &join_fields(paths.iter().copied()))?;
                let mut names = split_fields(&output).into_iter().skip(2).step_by(3);
                paths.retain(|_| {
                    !(names.next().flatten()).is_some_and(|name| drivers.contains(&name))
                });
                Ok(())
            },
        )
    }

    /// Gives `path`, the side of a path collision, the filter of `claimed_path`. The rule is in
    /// `info/attributes`, so that `git add` does not store the file in clear text either.
    pub(crate) fn copy_filter_attribute(&self, claimed_path: &str, path: &str) -> Result<()> {
        if !is_recordable_path(claimed_path) {
            return Ok(());
        }
        for submodule in self.open_submodules()?.iter().rev() {
            if let [Some(claimed_path), Some(path)] =
                [claimed_path, path].map(|path| submodule.strip_prefix(path))
            {
                return submodule.copy_filter_attribute(claimed_path, path);
            }
        }
        let input = join_fields([claimed_path, path]);
        let output = self.run(&["check-attr", "-z", "--stdin", "filter"], &input)?;
        let [_, _, Some(filter), _, _, Some("unspecified")] = split_fields(&output)[..] else {
            return Ok(());
        };
        if matches!(filter, "unspecified" | "unset") {
            return Ok(());
        }
        let pattern = ["\\", "*", "?", "["]
            .iter()
            .fold(format!("/{path}"), |pattern, wildcard| {
                pattern.replace(wildcard, &format!("\\{wildcard}"))
            });
        let rule = format!("\n{} filter={filter}\n", quote_path(&pattern));
        let directory = self.get_common_directory().join("info");
        let attributes_path = self.get_attributes_path();
        let append_rule = || {
            fs::create_dir_all(&directory)?;
            let mut file = File::options()
                .create(true)
                .append(true)
                .open(&attributes_path)?;
            file.write_all(rule.as_bytes())?;
            file.sync_all()?;
            File::open(&directory)?.sync_all()
        };
        append_rule().add_context("write", &attributes_path)
    }

    /// Converts the bytes of `files` in place.
    pub(crate) fn convert_files(
        &self,
        settings: &Settings,
        conversion: Conversion,
        files: Vec<NamedContent<'_>>,
    ) -> Result<ConversionReport> {
        let (submodules, mut report) =
            (settings.open_submodules(self), ConversionReport::default());
        for (repository, files) in self.group_by_repository(submodules, files, |file| file.0) {
            let files = (files.into_iter())
                .filter_map(|(path, content)| Some((repository.strip_prefix(path)?, content)));
            let own_settings = settings.select_repository(&repository);
            let own = repository.convert_own_files(own_settings, conversion, files.collect())?;
            (report.filtered_paths).extend(
                own.filtered_paths
                    .iter()
                    .map(|path| repository.add_prefix(path)),
            );
            let failures = own.failures.into_iter();
            (report.failures)
                .extend(failures.map(|(path, reason)| (repository.add_prefix(&path), reason)));
        }
        Ok(report)
    }

    fn convert_own_files(
        &self,
        settings: &Settings,
        conversion: Conversion,
        mut files: Vec<NamedContent<'_>>,
    ) -> Result<ConversionReport> {
        let mut report = ConversionReport::default();
        files.retain(|(path, content)| {
            content.mode != FileMode::Symlink
                && (matches!(conversion, Conversion::Smudge)
                    || content.bytes.contains(&b'\r')
                    || self.may_transform(settings, path))
        });
        let mut attributes = self
            .list_attributes(files.iter().map(|(path, _)| *path))?
            .into_iter();
        files.retain(|(path, content)| {
            attributes.next().is_none_or(|attributes| {
                report
                    .filtered_paths
                    .extend(attributes.has_filter.then(|| (*path).to_owned()));
                attributes.is_transformed
                    || match conversion {
                        Conversion::Smudge => {
                            attributes.has_crlf_on_disk || settings.converts_line_endings
                        }
                        _ => {
                            (attributes.may_be_text || settings.converts_line_endings)
                                && content.bytes.contains(&b'\r')
                        }
                    }
            })
        });
        let mut repository = self.clone();
        if !report.filtered_paths.is_empty() {
            // Outside the working tree, a filter may fail that works inside it.
            repository.isolate_filters(matches!(conversion, Conversion::CleanDetached))?;
        }
        repository.convert_or_bisect(conversion, &mut files, &mut report.failures);
        Ok(report)
    }

    /// Git stops at the first file that it cannot convert, so a failed batch is split.
    fn convert_or_bisect(
        &self,
        conversion: Conversion,
        files: &mut [NamedContent<'_>],
        failures: &mut HashMap<String, String>,
    ) {
        if files.is_empty() {
            return;
        }
        match (self.convert_batch(conversion, files), files) {
            (Ok(()), _) => {}
            (Err(error), [(path, _)]) => {
                drop(failures.insert((*path).to_owned(), error.format_chain()))
            }
            (Err(_), files) => {
                let (first, second) = files.split_at_mut(files.len() / 2);
                self.convert_or_bisect(conversion, first, failures);
                self.convert_or_bisect(conversion, second, failures);
            }
        }
    }

    fn convert_batch(&self, conversion: Conversion, files: &mut [NamedContent<'_>]) -> Result<()> {
        let (mut scratch, directory) = self.create_scratch()?;
        let paths = Vec::from_iter(files.iter().map(|(path, _)| *path));
        match conversion {
            Conversion::Smudge => {
                self.restore_lfs_objects(files.iter().map(|(_, content)| &**content))?;
                self.copy_index_entries(&scratch, &paths, false)?;
                return scratch.smudge_files(&directory, files);
            }
            Conversion::Clean if !self.is_borrowed => self.copy_index(&directory)?,
            Conversion::Clean => self.copy_index_entries(&scratch, &paths, true)?,
            Conversion::CleanDetached => {
                self.copy_index_entries(&scratch, &paths, true)?;
                scratch.replace_working_tree(&directory, files)?;
            }
        }
        let cleaned_files = scratch.read_files(&scratch.add_files(files)?)?;
        let cleaned_files = Option::<Vec<_>>::from_iter(cleaned_files)
            .ok_or_else(|| create_error("cat-file", "the converted file is too large"))?;
        self.retain_lfs_objects(&cleaned_files)?;
        for ((_, content), cleaned) in files.iter_mut().zip(cleaned_files) {
            content.bytes = cleaned.bytes;
        }
        Ok(())
    }

    fn add_files(&self, files: &[NamedContent<'_>]) -> Result<Vec<TreeEntry>> {
        let input = join_fields(files.iter().map(|(path, _)| *path));
        self.run(
            &["update-index", "--add", "--replace", "-z", "--stdin"],
            &input,
        )?;
        let entries = self.list_index_entries(&files.iter().map(|(path, _)| *path).collect())?;
        let entries: HashMap<_, _> = entries.iter().map(|entry| (&*entry.path, entry)).collect();
        let find_entry = |path: &str| entries.get(path).copied().cloned();
        let entries: Option<_> = files.iter().map(|(path, _)| find_entry(path)).collect();
        entries.ok_or_else(|| create_error("update-index", "it skipped the file"))
    }

    fn smudge_files(&self, directory: &TempDir, files: &mut [NamedContent<'_>]) -> Result<()> {
        let mut input_paths = String::new();
        for (index, (_, content)) in files.iter().enumerate() {
            let path = directory.path().join(index.to_string());
            fs::write(&path, &content.bytes).add_context("write", &path)?;
            input_paths.push_str(&format!("{}\n", path.display()));
        }
        let output = self.run(
            &["hash-object", "-w", "--no-filters", "--stdin-paths"],
            input_paths.as_bytes(),
        )?;
        let objects = String::from_utf8_lossy(&output);
        let entries = objects.lines().zip(files.iter());
        let input: String = entries
            .map(|(object, (path, _))| format!("100644 {object}\t{path}\0"))
            .collect();
        self.run(&["update-index", "-z", "--index-info"], input.as_bytes())?;
        let output_directory = directory.path().join("output");
        let prefix = format!("--prefix={}/", output_directory.display());
        let input = join_fields(files.iter().map(|(path, _)| *path));
        self.run(&["checkout-index", &prefix, "-z", "--stdin"], &input)?;
        let paths = files.iter().map(|(path, _)| output_directory.join(path));
        let outputs = paths
            .map(|path| cdg_buffer::read_file(&path).add_context("read", &path))
            .collect::<Result<Vec<_>>>()?;
        for ((_, content), bytes) in files.iter_mut().zip(outputs) {
            content.bytes = bytes;
        }
        Ok(())
    }

    fn list_attributes<'a>(
        &self,
        paths: impl IntoIterator<Item = &'a str>,
    ) -> Result<Vec<Attributes>> {
        let input = join_fields(paths);
        if input.is_empty() {
            return Ok(Vec::new());
        }
        let output = self.run(
            &[&["check-attr", "-z", "--stdin"], &ATTRIBUTE_NAMES[..]].concat(),
            &input,
        )?;
        // Each attribute of each path gives three fields: PATH NAME VALUE.
        let parse_attributes = |fields: &[Option<&str>]| {
            let values: [_; ATTRIBUTE_NAMES.len()] =
                std::array::from_fn(|index| fields[3 * index + 2]);
            let [filter, ident, encoding, text, crlf, eol] = values
                .map(|value| value.filter(|value| !matches!(*value, "unspecified" | "unset")));
            Attributes {
                has_filter: filter.is_some(),
                is_transformed: filter.or(ident).or(encoding).is_some(),
                may_be_text: text.or(crlf).or(eol).is_some(),
                has_crlf_on_disk: eol == Some("crlf"),
            }
        };
        Ok(split_fields(&output)
            .chunks_exact(3 * ATTRIBUTE_NAMES.len())
            .map(parse_attributes)
            .collect())
    }
}
