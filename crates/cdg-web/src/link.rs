//! Links into the viewer. `page/location.ts` parses them.

use cdg_graph::DeltaId;

/// What the page shows. It is in the URL fragment, so it never reaches a server or its logs.
#[derive(Clone, Copy, Default)]
pub struct Link<'a> {
    pub thread: Option<&'a str>,
    /// Without it, the page finds the branch of `version` or of `message`.
    pub branch: Option<&'a str>,
    /// Empty for the live head of the branch.
    pub version: &'a [DeltaId],
    pub path: Option<&'a str>,
    /// The selected character, in Unicode scalar values.
    pub offset: Option<u64>,
    /// Whether the selection is the whole line that has `offset`.
    pub is_line: bool,
    pub message: Option<DeltaId>,
    pub token: Option<&'a str>,
}

impl Link<'_> {
    pub fn format_url(&self, base_url: &str) -> String {
        let tips: Vec<_> = self.version.iter().map(DeltaId::to_string).collect();
        let fields = [
            ("thread", self.thread.map(str::to_owned)),
            ("branch", self.branch.map(str::to_owned)),
            ("version", (!tips.is_empty()).then(|| tips.join("."))),
            ("path", self.path.map(str::to_owned)),
            ("offset", self.offset.map(|offset| offset.to_string())),
            ("unit", self.is_line.then(|| "line".to_owned())),
            ("message", self.message.map(|message| message.to_string())),
            ("token", self.token.map(str::to_owned)),
        ];
        let pairs = fields
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?)));
        let fragment = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(pairs)
            .finish();
        format!("{}/#{fragment}", base_url.trim_end_matches('/'))
    }
}

#[cfg(test)]
mod tests {
    use super::Link;

    #[test]
    fn fields_are_escaped() {
        let link = Link {
            thread: Some("shop/a&b"),
            path: Some("é #1"),
            offset: Some(0),
            ..Link::default()
        };
        assert_eq!(
            link.format_url("http://host/"),
            "http://host/#thread=shop%2Fa%26b&path=%C3%A9+%231&offset=0"
        );
    }
}
